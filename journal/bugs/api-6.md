# api-6: an upload that had changed gateway was marked `abandoned` (also history-11)

**Found by** a model tester of the API, and by one who checked a recorded history. The first gateway returned from a pause, found its client gone, and marked the complete upload. `stream cancel --abandoned` then discarded it.

**Cause.** `Abandon` was unconditional, and one gateway cannot know that the client is on another.

**Fix.** The leader logs it only once the stream has no attachment, and it has no effect after a FIN or bytes beyond its sender's. A stored writer ID was considered and dropped: a delayed `Attach` would take it over, and the live writer's departure would then never be reported.

**Test.** `TestUploadThatAnotherRequestContinuesIsNotAbandoned` (httpapi).

**Cost.** The `abandoned` event of an API upload comes 0.25 s later.
