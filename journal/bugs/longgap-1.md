# sshd dropped queued sessions

Status: open. The count is in memory, so a restart of the spacecraft while logins are stalled can still exceed `MaxStartups`.

A model tester of long gaps found it: 4 to 9 of 32 sessions failed.

**Cause.** A login counted as finished after 30 s, although it was only stalled.

**Fix.** Such a login stays counted. It is taken for an idle session only if it had four exchanges, and a later login gets as far. One more login than the 8 may test that.

**Test.** `TestStalledLoginsStayBelowMaxStartups`, `TestIdleSessionsDoNotBlockNewLogins`.

**Cost.** Nine stalled logins delay all others to that port until one ends.
