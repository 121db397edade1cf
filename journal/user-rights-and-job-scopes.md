# Users' rights and vended credentials belong to a job's scope

**Problem.** One token could read and write everything that the nodes could. Separately, credentials that a catalog vended were routes by prefix for the whole process: read-only keys
of one job blocked another's writes, and a dropped table's keys stayed in use at its location. Both come from one store object that all jobs share.

| Option for rights | Result |
|---|---|
| Check the locations that a request names | Views, manifests, delete files, links and stored checks name others, and each new feature adds a way |
| Check the files of the finished plan | Planning has read footers and samples by then, and local queries have no stored plan |
| A session policy from the store for each user | Only AWS has one; local paths and the bundled store do not |
| **Check each request of a job's own store** | `ScopedStore` covers whatever names a file. Caches are the exception: `FooterCache` and the REST catalog's readers ask before they answer |

The rights are stored in the plan, and `Job.load` applies them. Workers, a successor and `job run-batch` therefore need no users file, and no message gained a field. The cost is that a revocation does not
stop a running job. Sending the rights with each assignment would allow that, but a job's committer and its checks would need a second path.

Applying the plan's rights only while the job is open seemed enough, and would have spared copied tables a special case. But a worker can load a job just after its abort, and would then run
the batch without limits. So the rights always apply, with the job's own table added.

A filtered listing in the store would have made `SHOW TABLES` work by itself. It was rejected because an input would then silently lose files; the two callers that show names filter them instead.

| Option for credentials | Result |
|---|---|
| Keep the routes, and expire them better | Two earlier fixes did that, and each left a case: keys without an expiry time, and catalogs that answer 403 |
| A store for each input | Exact, but about twenty places in the planner read footers with the job's store |
| **Routes in the job's scope** | `Environment.openScope` starts without a grant. A table that the job writes wins over an input at the same location |

S3 clients are still shared between the jobs of a table, because each new one costs connections and a probe of conditional writes. Credentials that expire without renewal are an outage, so a job survives
a rename that is undone. Any writer can set `write.data.path`, so only a table's location extends a user's rights.
