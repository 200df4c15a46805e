# clients-1: `connect` cuts a finished upload

- **Found by:** a model tester, on release 0.4.
- **Symptom:** A tool wrote through a forward and closed. If its last bytes waited in `connect` for over 75 s, they were dropped, and the payload got a RST.
- **Cause:** Go's default keepalive probed the tool's expired socket, and got a RST. `localConnection.Read` took every EOF on a disconnected socket for a reset, because a write can consume the kernel's one report of a RST.
- **Fix:** The order of FIN and RST is now read from the kernel. Linux reports a RST that follows a FIN only to a write, as `EPIPE`, and any other as `ECONNRESET`, so an EOF is a FIN unless a write got another error. Loopback sockets also send no keepalive, which is the only protection on macOS and Windows. Counting `tcpi_bytes_received` was rejected: it includes the SYN after a simultaneous open, which looks like a FIN.
- **Test:** `TestOnlyAResetBeforeTheFINCutsAnUpload`.
