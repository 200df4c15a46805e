// Package knownbugs has an expected-failure test for each known issue of the README.
//
// A row of cases.tsv has the bug's ID, its set and a command. The set "slow" has the scripts that
// take minutes or the whole machine. A script runs the executable in $PASSVPN as separate processes,
// and most need root. It exits 1 if the bug shows, 0 if the promise holds, and 2 if its set-up failed.
// With --control it leaves the trigger out.
//
// A fix deletes its bug's rows, scripts and known issue, and adds its own test and a file in journal/bugs.
package knownbugs
