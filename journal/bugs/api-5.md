# api-5: `events --follow` lacked names registered after its start

**Found by** a model tester of the API. Such events had an empty customer and engineer.

**Cause.** Every page was converted with the registry of the request's start.

**Fix.** Each page uses the current registry. The report also names `GET /v1/streams/{id}?wait=true`, but that stream's names exist when the request starts.

**Test.** `TestFollowNamesWhatIsRegisteredAfterItsStart` (httpapi).

**Cost.** None.
