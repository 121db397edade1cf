# A missing locale changed non-ASCII arguments

**Found by** an independent tester (a model) of the clients.

**Symptom.** With `LANG` naming a locale that is not installed, `city <> $city` kept the row of Zürich, and `'€'` was published as U+FFFD.

**Cause.** The JVM fell back to ASCII. The launcher corrected only the names `C` and `POSIX`.

**Fix.** The launcher asks `locale charmap`, and selects `C.UTF-8` on a warning or on ASCII. An argument with U+FFFD is refused, which also covers bytes that are invalid in a working locale. Cost: one more process in the launcher.

**Test.** `python/tests/test_launcher.py`.
