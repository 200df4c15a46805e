# plan-4: `plan diff` omits streams that the change makes late

**Found by** a model tester of the plan and estimates. It listed no stream, and one expired.

**Cause.** The preview counted the passes of unreachable stations and bytes that expire first, and ignored dependencies.

**Fix.** Both forecasts omit silent contacts, subtract the bytes that cannot be sent by their deadline, and give a dependent stream its dependency's forecast if that is worse. Streams of several customers interleave, so their positions remain estimates.

**Test.** `TestForecastFollowsExpiriesAndDependencies`, `TestForecastOmitsUnreachableStations`. They call the new functions, so only the scripts show the old behaviour.

**Cost.** A preview with a backlog also lists the queues and fetches the status.
