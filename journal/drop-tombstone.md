# A tombstone after drop

Two requests could cross a `drop`: a delete of `gc` removed a file that `copy` had restored under the same key, and a late pointer record made the
new table ask for `repair`. `model/drop.pml` finds both without the guards, and nothing in 31,189 states with them.

| Option | Result |
|---|---|
| Forbid reuse of the location | It breaks an ordinary restore |
| A drop counter in every record's key | Every read of the head needs another request |
| One number in a tombstone | Chosen. It is read only while the pointer is missing, and by `copy`. Each drop raises it, so it also makes restored names unique |

The cost is one object that remains. The first version left restored metadata files behind at the next drop, because their manifest lists' names were no longer recognized.
Plans and states keep their keys, so a delayed delete can still cost a restored version its `verify --rerun`.

## A delayed delete of the pointer

A drop reads the marker and then deletes the pointer. If it pauses in between while a second drop finishes, it deletes the next table's pointer, whose key is the same.
So do the keys of states recur, when a job id is used again.

| Option | Result |
|---|---|
| Read the marker once more | Only shortens the window |
| Replace the pointer by a value that means "dropped", with `If-Match` | Portable, but every reader and every earlier release would find a pointer that names no file |
| Delete with `If-Match` | Chosen. S3 and the bundled store support it. A store that ignores or refuses the header keeps the window, and the next table then asks for `repair` |
