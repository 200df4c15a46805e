# leads-16: changes ignored a JSON body

**Found by** a model tester who followed earlier testers' leads. A filter in the body of `POST /v1/stream-cancellations` was ignored, so more streams were cancelled; so was `retire` in the body of a device's removal.

**Cause.** Handlers without a body never read it.

**Fix.** Every change for which the OpenAPI description has no body rejects one with a field. `{}` is still accepted.

**Test.** `TestChangeWithoutABodyRejectsFields` (httpapi).

**Cost.** Such requests now get 400.
