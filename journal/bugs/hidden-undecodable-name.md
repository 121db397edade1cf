# A hidden file with a Latin-1 name refused its directory

Found by an independent tester (a model), on the fixes of input formats. It was a regression of [the fix for such names](undecodable-file-names.md).

The local listing refused the name before the input's rules could skip the file. It now omits an undecodable name that is hidden, or below
a hidden directory. Test: `LocalFileNameTest.omitsUndecodableHiddenName`.
