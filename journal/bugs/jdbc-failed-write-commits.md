# A JDBC write committed after its client had got an error, or had gone

- **Found by:** an independent tester (a model).
- **Symptom:** The coordinator was killed during an `INSERT`. The client saw no rows 15 s later and repeated it, and both committed. A `DROP TABLE` of a killed client was applied when a paused store returned.
- **Cause:** Only a listener in the serving coordinator aborted the job, and a successor continued it without one. A statement that is no job was not cancelled at all.
- **Fix:** The server submits a write twice: first only to plan and stage it, and then, if the client is still connected, to commit it. A successor can then only finish the staging.
  The driver chooses the id, so an error during the second step names the job that `job abort` settles.
- **Options:** Committing on the client's next poll needs no second submission, but the HTTP client of a standby repeats its polls for a client that has gone.
  Leaving such jobs out of the lease would also fail the writes of clients on a standby, which survive a failover.
- **Cost:** The job is loaded a second time. A job whose server ended stays open until it is aborted, or for seven days.
  The second submission counts as a resumption, so a write fails, and publishes nothing, if a view that it read was replaced during the staging. Marking it `isResumeOnly` did not help, since that also compares an open job's views.
- **Test:** `LostClientTest`.
