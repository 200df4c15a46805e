# sshd dropped queued sessions

Status: open. The number of a login's exchanges is not stored. One that stalls after its banner and then sees a restart of the spacecraft is taken for an idle session once a later login succeeds, so `MaxStartups` can still be exceeded.

A model tester of long gaps found it: 4 to 9 of 32 sessions failed.

**Cause.** A login counted as finished after 30 s, although it was only stalled.

**Fix.** Such a login stays counted. It is taken for an idle session only if it had four exchanges, and a later login gets as far. One more login than the 8 may test that. After a restart, rebuilt connections to port 22 with under 16 KiB count as such logins.

**Test.** `TestStalledLoginsStayBelowMaxStartups`, `TestIdleSessionsDoNotBlockNewLogins`, `TestLoginsOfAnEarlierProcessAreCounted`.

**Cost.** Nine stalled logins delay all others to that port until one ends. After a restart with eight idle sessions, the first login runs alone.
