# sshd dropped queued sessions

Status: fixed, in three steps. The last replaces the first one's rule for idle sessions.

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

## Password prompts

**Symptom.** With a real sshd, seven logins at a password prompt and twelve later ones, 7 of 19 failed. Authentication is encrypted, so a prompt looks like an idle session.

**Invariant.** The pacer never sends a connection that sshd would have accepted on a direct network, but drops here. It broke that by guessing: one later login made it forget every overdue login with four exchanges.

**Fix.** The guess is gone, with the trimming of adopted logins that served it. Such logins stay counted, and while only they are counted, one more may start.
So the server holds at most nine unauthenticated connections, or the prompts and one more. The saved count now goes up to eight, so a finished login is not counted after a restart.

**Test.** `TestPasswordPromptsLockOutNoLaterLogin`, which had 11 to 18 open logins before, and the case "password prompt" of `TestRestartTellsStalledLoginsFromIdleSessions`. On real processes, the server's unfinished logins fell from 15 to 9.

**Cost.** Each session that stays below eight exchanges, such as an unused `ssh -N`, keeps one of the eight slots. Beside eight of them, logins run one at a time, each further such session takes 30 s,
and a login that stalls in its key exchange delays the next until it continues or ends. A login causes up to four more commits on board.
With OpenSSH on a loaded machine, one run each, 24 simultaneous commands all started in 10.0 s before and 9.5 s after. Beside eight `ssh -N` sessions they took 5.3 s before and 11.7 s after.
