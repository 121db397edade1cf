# A plan of 0.4.0 keeps that release's wrong names

- **Found by:** an independent tester (a model), who followed the changelog's steps after an upgrade.
- **Symptom:** 0.5.0 finished an open job of 0.4.0 with the rows 1, 2 and 3 in place of 1. `verify --rerun` reported `EQUAL`, although the changelog said that it finds such tables.
- **Cause:** A plan stores its SQL after table names and macros were replaced, and its stages after all rules. The staged batches and the rerun both follow from that text.
- **Not fixed.** Refusing or restarting every open query job of 0.4.0 would discard the staged work of all the right ones, and its inputs may have changed since.
  Planning again and comparing cannot select the wrong ones, because the new release also changes the text of right queries. Neither was built.
  The upgrade procedure now restarts jobs of the affected forms, and the changelog finds wrong rows by running the original statement into a new table.
- **Other wrong steps of the changelog:** The repair of a lost file at a location with `_dropped` ended in exit code 7; `drop` and `copy` from a verified backup passes.
  Erasure needs `--retain-last 1`. A catalog table refuses `rollback`, and a job that is run again needs a new id.
- **Test:** `known-issues/old_plan_keeps_wrong_names.py`, an expected failure.
