# Two webhook endpoints with one customer and URL shared their state

A model tester found it by reading, and a second reading confirmed it. It was not run.

**Symptom.** Such a pair, as in a rotation of the secret, wrote one cursor and one backlog. Each numbered the backlog's files by itself, so one could overwrite or delete an event that the other had not delivered.

**Cause.** The state is named by customer and URL, and nothing required that pair to be unique.

**Fix.** `Config.Validate` refuses it, and names both endpoints. With the secret in the state's name, every change of a secret would have repeated all events and abandoned the backlog.

**Test.** `TestValidateRejectsEndpointsThatWouldShareTheirState`.
