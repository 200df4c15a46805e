# SOCKS5 dropped datagrams above 1,392 bytes (also clients-10)

Found by model testers. The proxy had its own limit, although the host fragments. The limit is now that of IPv4. Test: TestSOCKSRelaysDatagramsAboveMTU.

**Cost.** None was measured. No format or protocol changes.
