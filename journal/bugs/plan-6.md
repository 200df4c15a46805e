# plan-6: completed passes are later reported `unobserved`

**Found by** a model tester of the plan and estimates. 12 of 76 passes were, with 0 bytes.

**Cause.** The report invented a record for each planned contact whose record had been evicted.

**Fix.** If a spacecraft has its full 64 records, planned contacts before the oldest are omitted.

**Test.** `TestEvictedPassesAreNotUnobserved`.

**Cost.** A report with an unrecorded ended contact queries the shards twice.
