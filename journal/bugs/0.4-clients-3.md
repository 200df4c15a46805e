# clients-3: a datagram gets "fragmentation needed", and is also delivered

- **Found by:** a model tester, on release 0.4.
- **Symptom:** With an outdated path MTU, a tool got `EMSGSIZE`, sent its command again, and the payload got it twice.
- **Cause:** `pathMTUDevice.Send` passed on the packets that it had answered with an error.
- **Fix:** It drops them, as a router does.
- **Test:** `TestPacketThatGetsAnMTUErrorIsNotSent`.
