# api-14: unread listings held a gateway's memory

**Found by** a model tester of the API. 48 unread responses took 1,136 MiB, and could be read after the token's revocation.

**Cause.** A response was written without a deadline, after the request's slot and revocation check had ended.

**Fix.** A JSON response is written within them, with a minute for each 64 KiB. Large ones share 128 MiB, of which a customer may hold one response or twice the free part. A further listing gets 429.

**Test.** `TestUnreadResponsesAreLimitedAndEndAtARevocation` (httpapi).

**Cost.** Many concurrent large listings of one customer can get 429.
