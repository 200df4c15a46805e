# connectors-4: a key through a stored file hid that file

Found by a model tester.

**Symptom.** After `scene`, the key `scene/band1` made SeaweedFS turn the file into a directory, which vanished with its last entry. MinIO omitted the second file from listings.

**Cause.** The gateways expected an error that these stores do not give.

**Fix.** A key whose ancestor is a stored file is invalid, so the file gets a short name. AWS and Google need no check. Two uploads at the same moment can still pass it, and on MinIO a file `d` after `d/x` still hides that from listings, without removing it.

**Test.** `TestNoKeyRunsThroughAStoredFile`.

**Cost.** One HEAD for each directory in a file's path, on other stores.
