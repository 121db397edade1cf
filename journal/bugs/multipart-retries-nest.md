# The retries of a multipart upload were nested

**Found by** a developer (a model), by reading.

**Cause.** The bundled store's client gave an upload above 4 GiB to the SDK's client with one node. That repeated a failed part there for the whole retry timeout, and the outer loop then sent all parts again to the next node.

**Fix.** Only the SDK's client repeats, and it takes the next endpoint after each failure. Every node serves every upload id.

**Test.** `MultipartFailoverTest`.
