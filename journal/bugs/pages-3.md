# pages-3: routers kept the wrong MAC for the floating address after a short partition

**Found by** a model tester of the documentation.

**Symptom.** After the holder had been cut off for 0.9 s, stock clients stalled for 8 to 17 s.

**Cause.** A backup announced the address, and yielded in silence when the partition ended. The holder had never left its state, and sent no ARP.

**Fix.** `vrrp_higher_prio_send_advert`, which keepalived.conf(5) gives for this case: the gateway that yields sends one more advertisement, which the holder answers with gratuitous ARPs. `vrrp_garp_master_refresh 5` covers the loss of either.

**Test.** `TestFloatingAddressIsAnnouncedAfterAPartition`.

**Cost.** One ARP broadcast every 5 s. Operators must install the new file.
