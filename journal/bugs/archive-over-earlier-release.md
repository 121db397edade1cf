# An archive that was extracted over 0.2.0 ran the jars of both releases

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** It reported 0.3.0 and published the wrong rows of 0.2.0. **Cause.** The class path is `lib/*`, and jar names have versions.

**Fix.** The launcher refuses such a directory. **Test.** `test_refuses_jars_of_two_releases` failed without the fix.
