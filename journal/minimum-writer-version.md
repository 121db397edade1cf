# A minimum writer version

Earlier releases could write to a table and skip rules that they did not know. They cannot be changed, so the fence must be something that they refuse already.

| Option | Result |
|---|---|
| A suffix on the pointer value | Chosen. Earlier releases cannot parse it, and Iceberg's readers take it as part of a file name |
| The suffix alone | By their code, `repair` would move the pointer back after a tag. So the first update also stores ended states as version 3 |
| A plain property in a catalog | Earlier releases ignore it |
| Version 3 states alone in a catalog | A rename hides them |
| A property in the form of a failing stored check | Chosen. It survives a rename, although `compact` skips checks |
| State paths in a record under the table's UUID | Not built. The property changes atomically with the commit, so the first commit searches once and completes it |

An earlier `drop` ignores what it cannot read. Stopping it would mean moving every state and pointer record, which was not done.
