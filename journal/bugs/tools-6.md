# tools-6: after an endpoint's outage with status 500, later events came first

Found by a model tester of the tools.

**Cause.** The fix of old-43 took each 500 for a refusal of that one event, and went on to the next.

**Fix.** Later events overtake only one that has been in the backlog for an hour. After each that does, the oldest is tried again, so the end of a longer outage lets at most one event overtake.

**Test.** `TestOutageWithStatus500KeepsTheOrder`.

**Cost.** An event that is always refused delays the later ones by an hour.
