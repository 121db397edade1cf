# A prefix read the dead files of a table

A reviewer (a model) found that a link below an input directory into a table's `data` doubled rows: only the prefix's own ancestors were checked.
Now those of each linked directory are too.

An unreadable table above a prefix was a documented caveat: the failure of a probe was taken for absence. A local failure now fails the job.
On S3 a 403 is the same whether or not a table exists, and credentials that cover only the input are ordinary, so that assumption stays.
Test: `DirectoryValueTest`.
