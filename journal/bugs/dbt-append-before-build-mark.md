# A dbt append made a concurrent full refresh fail

- **Found by:** an independent tester (a model), in the fix of [a build that races an append](dbt-build-races-append.md).
- **Symptom:** An append started between the two versions of a full refresh. The refresh failed with "was built again", after it had published its rows. Every later append failed with "Set job_key", which it also did before that fix.
- **Cause:** The append took the build for a killed one, and gave the table its own build id. The build's mark is an `ALTER TABLE`, which is an append and so is bound to the build id.
- **Fix:** An append changes no property of a build whose mark is `pending`. It uses that build's id, and needs a `job_key`, as after a kill.
  After the mark, a repetition of that append has no key check, so its script id refuses it as other text. It is then sent with the check; the first version of this fix missed that.
- **Option:** Exempting `ALTER TABLE` from the comparison would let the refresh succeed, but later appends would still fail.
- **Test:** `test_append_before_the_mark_does_not_fail_a_full_refresh`.
