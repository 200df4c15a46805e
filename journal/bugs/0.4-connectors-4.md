# connectors-4: a key through a stored file hid that file

Found by a model tester.

**Symptom.** After `scene`, the key `scene/band1` made SeaweedFS turn the file into a directory, which vanished with its last entry. MinIO omitted the second file from listings.

**Cause.** The gateways expected an error that these stores do not give.

**Fix.** A key whose ancestor is a stored file is invalid, so the file gets a short name. AWS and Google need no check. A gateway does not create two such files at the same moment (`inbox.PathLocks`), which it did once both had waited in the inbox.

On MinIO, a file `d` after `d/x` hid that from listings. So a name that has keys below it is invalid too. Only a listing of `d/` can tell, and a key that may not list still stores the file under its own name.

**Test.** `TestNoKeyRunsThroughAStoredFile`, `TestFileAndPathThroughItAreNotCreatedAtOnce`, `TestNoKeyIsTheDirectoryOfAStoredFile`.

**Cost.** One HEAD for each directory in a file's path, and one listing of one key, on other stores.
