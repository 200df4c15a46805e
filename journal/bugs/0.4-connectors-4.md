# connectors-4: a key through a stored file hid that file

Found by a model tester.

**Symptom.** After `scene`, the key `scene/band1` made SeaweedFS turn the file into a directory, which vanished with its last entry. MinIO omitted the second file from listings.

**Cause.** The gateways expected an error that these stores do not give.

**Fix.** A key whose ancestor is a stored file is invalid, so the file gets a short name. AWS and Google need no check. A gateway does not create two such files at the same moment (`inbox.PathLocks`), which it did once both had waited in the inbox.

**Open.** On MinIO, a file `d` after `d/x` hides that from listings, without removing it. Only a listing of `d/` before each upload could tell. That was not built: stores bill it like an upload, and a key need not be allowed to list.

**Test.** `TestNoKeyRunsThroughAStoredFile`, `TestFileAndPathThroughItAreNotCreatedAtOnce`. `TestNoKeyIsTheDirectoryOfAStoredFile` is expected to fail.

**Cost.** One HEAD for each directory in a file's path, on other stores.
