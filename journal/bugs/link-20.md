# link-20: a long fade ended an extended contact

**Found by** a model tester of the link. A command waited through 35 s of clear pass.

**Cause.** The hello kept the permit of the first, shorter contact, and the spacecraft refused it as ended.

**Fix.** A silent hop whose permit ends before the current grant's is dialled again.

**Test.** `TestSilentHopIsDialedWithThePermitOfTheExtendedContact` (relay).

**Cost.** The first silence after an extension rewinds the spool.
