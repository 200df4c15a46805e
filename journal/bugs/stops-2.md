# stops-2: beside gateways of 73b1aa6, a stop on a slow disk now blocks later datagrams too

Status: open, as a case of [recheck-4](recheck-4.md), whose known issue already describes it.

**Found by** a model tester of cbc1bdcc, which widened it.

**Symptom.** With gateways of 73b1aa6, no counter, an fsync of 0.5 s and steady datagrams, none arrived after a SIGTERM in a gap (3 of 3 runs, and one repeat).
b2624549 lost the 20 waiting ones, but delivered later ones (3 of 3). With a fast disk, both block. With upgraded gateways, 40 of 40 arrived (one run).

**Cause.** From reading: a save in progress used to invalidate the seal. The seal is now valid, and those gateways never answer the request for the previous boot.

**Why it stays.** No fix was tried. Undoing cbc1bdcc would lose datagrams in the supported order of upgrade, in which the gateways come first.

**Test.** `test/knownbugs/passes/released_gateways_block_datagrams.py` shows the same block with a fast disk.

**Cost.** None, since no code changed.
