# A window over a GROUP BY lost rows

- **Found by:** An independent tester (a model), working on the engine.
- **Symptom:** `QUALIFY charge = max(charge) OVER (PARTITION BY customer_id)` above a `DOUBLE` sum published 244 to 833 of 1,000
  customers.
- **Cause:** `window_self_join` copies the input of the window and joins the copies, whose threads add in different orders.
- **Fix:** That optimizer is not in `Optimizers.ALLOWED`.
- **Test:** `OptimizerDefectsTest.windowComputesItsInputOnce`, which uses a sample so that it does not depend on threads.
