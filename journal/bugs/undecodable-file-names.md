# Local files with undecodable names were skipped

Found by two independent testers (models), on formats and on the store. A directory with two Latin-1 names gave 100 of 300 rows, and exit code 0.

A listed path became a `Location` with U+FFFD for the byte. That path does not exist, so the listing took the file for deleted.
A recursive listing now refuses a name that does not survive the conversion. A listing of one level still omits it: those look for
Stagewrite's own objects, and a stray neighbour must not block a new table. Test: `LocalFileNameTest`.
