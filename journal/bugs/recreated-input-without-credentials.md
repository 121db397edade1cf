# A worker got no credentials for an input table that was created again

**Found by** an independent tester (a model) of the clients.

**Symptom.** After an input was dropped and created at another location, every job that read it exited 7 until the workers restarted.

**Cause.** A worker remembered by the table's name that it had credentials.

**Fix.** `CatalogClient.loadCredentials` loads the table again for a file that no grant covers.
**Cost:** for files outside a table's directories, one request a minute for each directory and process.

**Test.** The last step of `CatalogInputTest.readsWithVendedCredentialsAndRefreshesThem` failed without the fix.
