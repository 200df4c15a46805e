# leads-37: a customer that is added to a full queue lacks its guaranteed share

Status: open. No design keeps all three of the limit, saved bytes and an immediate share. A lone customer may save `L - R`. The next one's share is `(L - R) / 4`, and only `R` is free. Admitting it exceeds the limit or deletes saved bytes. Keeping space for future customers would take it from the capacity that is promised to the present ones.

**Found by** a model tester who followed earlier testers' leads. After `payload add`, 7 MiB of a guaranteed 7.75 MiB were refused.

**Cause.** The earlier customer had legitimately saved 29 of 32 MiB.

**Fix.** None. The share is withheld from the others at once, so all space that is freed goes to the new customer until it has it.

**Test.** None in Go.

**Cost.** None.
