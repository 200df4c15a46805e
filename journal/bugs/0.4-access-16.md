# access-16: A returning gateway served an event without its engineer's name

Found by a model tester.

**How it showed.** The event had `"engineer": ""`, and the cursor moved past it.

**Cause.** Events came from the shards' leaders, and names from a registry that was still catching up.

**Fix.** A conversion notes each ID that has neither a record nor a tombstone. A feed of events then confirms the view and converts again, and any other read answers 503 unless its registry was current.

**Test.** `TestStaleGatewayOmitsNoName`.
