# sshd dropped queued sessions

Status: open for logins that stall for 30 s in their authentication, as at a password prompt. Those exchanges are encrypted, so they look like idle sessions, and counting both would stop all logins after nine idle sessions. With a real sshd, seven such logins and twelve later ones, 7 of 19 failed.

A model tester of long gaps found it: 4 to 9 of 32 sessions failed.

**Cause.** A login counted as finished after 30 s, although it was only stalled.

**Fix.** Such a login stays counted. It is taken for an idle session only if it had four exchanges, and a later login gets as far. One more login than the 8 may test that. After a restart, rebuilt connections to port 22 with under 16 KiB count as such logins.

**Test.** `TestStalledLoginsStayBelowMaxStartups`, `TestIdleSessionsDoNotBlockNewLogins`, `TestLoginsOfAnEarlierProcessAreCounted`.

**Cost.** Nine stalled logins delay all others to that port until one ends. After a restart with eight idle sessions, the first login runs alone.

## Restarts, and logins that continue

**Cause.** The exchange count was not stored, so after a restart a login that had stalled in its key exchange counted as an idle session.
Saving it was not enough for a real sshd. When stalled logins continued, they stayed overdue, so each one that reached its fourth exchange took the others for idle. That needed no restart.

**Fix.** The count is saved, up to four, as one byte after the connection's record, which earlier releases ignore (`edge/login.go`). That also covers an sshd on another port. A connection without the byte is judged by its size, as before.
Each exchange starts a login's 30 s again.

**Test.** `TestRestartTellsStalledLoginsFromIdleSessions`, `TestResumedLoginsAreNotIdleSessions`. With OpenSSH and `MaxStartups 10`, seven logins stalled in the key exchange, one succeeded, and twelve slow ones followed. Failures of 19, one run each:

| | Before | Count saved | Both changes |
|---|---|---|---|
| With a crash of the spacecraft | 9 | 6 | 0, also without a counter and on port 2222 |
| With a wait of 30 s instead | 6 | | 0 |

Eight idle `ssh -N` sessions blocked no login after a crash.

**Cost.** Up to five more commits on board for each login, which no byte waits for.
