# clients-6: the proxies and forwards remove an urgent byte

- **Found by:** a model tester, on release 0.4.
- **Symptom:** Telnet's Synch lost a byte, and the stream ended `delivered`.
- **Cause:** The local sockets lacked `SO_OOBINLINE`.
- **Fix:** Listeners and sockets set it.
- **Test:** `TestUrgentByteIsRelayed`.
