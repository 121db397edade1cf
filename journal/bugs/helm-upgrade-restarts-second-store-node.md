# A Helm upgrade restarted a store node while another was down

**Found by** an independent tester (a model), in the source of Kubernetes' StatefulSet controller.

**Symptom.** With `store-0` down, an upgrade would restart `store-2`, and their groups would lose the majority. No pod has been run.

**Cause.** With `podManagementPolicy: Parallel`, a rolling update deletes the highest pod without waiting for lower ones, and disruption budgets do not apply to it.

**Fix.** The chart looks up the StatefulSet, and sets the strategy `OnDelete` while a pod is not ready. `OrderedReady` would never start a store, whose nodes need each other to become ready.
Failing the upgrade, or setting a partition, would keep new settings from the broken pod. A node that fails during a rolling update is not covered.

**Test.** `test_upgrade_restarts_store_pods_only_if_all_are_ready`, against a real API server.

**Still open.** `helm rollback` applies a stored manifest with `RollingUpdate`, and renders no template; `test_known_issue_rollback_waits_for_unready_store_pods` shows it.
A `pre-rollback` hook could refuse it, but needs a pod with access to the API server, and would also refuse the rollback of the settings that broke the pod. It was not built.
