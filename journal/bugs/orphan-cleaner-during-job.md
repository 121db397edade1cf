# A version was published after an orphan cleaner had deleted its file

Found by the project; it was a known issue. The committer had checked that file when its batch was staged.

**Cause.** Each file was checked once.

**Fix.** Just before the intent, all files are checked again if the committer is older than 100 ms for each file, or 10 minutes.
No check can exclude a deletion after it.

**Test.** `DelayedCommitTest.commitRepeatsOldCheckOfFile`.

**Cost.** Such a commit reads its manifests and checks its files: two more round trips for a small job, and a listing of its files
for a large one.
