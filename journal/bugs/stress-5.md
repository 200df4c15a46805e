# stress-5: one customer's expedited upload got the others' commands refused

**Found by** a model tester of full queues. Beside 420 MB of it, every datagram and short-lived command of another customer got `contact_volume`, even in a pass.

**Cause.** Admission counted all bytes of higher priority as ahead. The scheduler limits them to an allowance, and gives each customer a minimum share.

**Fix.** The model of stress-4 has both rules.

**Test.** `TestCarriedBytesMatchTheScheduler` (admission).

**Cost.** None beyond that of stress-4.
