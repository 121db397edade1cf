# The HTTP API changed numbers and text

**Found by** an independent tester (a model) of the clients.

**Symptom.** The parameter `1.10` was published as `1.1`, a lone surrogate as `?`, and of a repeated `mode` the last one won.

**Cause.** Jackson parsed the number as a double and converted that to a string. Nothing checked the other two.

**Fix.** `RequestDecoder` refuses all three with status 400.

**Test.** `RequestDecoderTest`.
