# An intact object was reported as lost

Found by an independent tester (a model) of the store. A delayed GET answered 410 after the same bytes had been uploaded
again.

**Cause.** The read compared ETags to detect a replacement, and equal bytes have equal ETags.

**Fix.** It compares locators. A multipart completion whose part was replaced during the copy answers 503 instead of 410.

**Test.** `ConcurrentChangeTest`.
