# agents-9: a deletion that an image overtook removed its blobs, or nothing

Found by a model tester of the file agent and the clients.

**Symptom.** `file delete -r PATH` kept every old file, and `file delete -r PATH/blobs` emptied the later image. An earlier push to another file below PATH ended `superseded`.
Separately, `file list` in a gap hid a file whose push had overtaken a deletion, if a listing came between the two.

**Cause.** An image has one record, at PATH. It counted for the whole subtree, but a deletion below PATH never read it. The listing knew only the versions of the pushes after it.

**Fix.** The record counts for the names of an OCI layout below PATH, which are what an image replaces. That needs no new record, so it holds for images that are already installed.
A deletion descends into every directory. The listing uses the versions of all installed pushes.

**Tests.** `TestImageThatOvertakesJobsReplacesOnlyItsLayout`, `TestCachedListingHasFilesThatOvertookADeletion`.

**Cost.** None measured. Until the next listing, the files of a directory whose names the gateways do not have (over 2,000 files) are still hidden in that order of jobs.
