# api-3: Ctrl-C on a pipeline delivered the partial input with a FIN

**Found by** a model tester of the API. SIGINT to the process group of `producer | passvpn send` ended 2 to 10 of 100 streams `delivered`.

**Cause.** The producer died of the same signal, and its EOF was read before the signal had ended the context.

**Fix.** `send` and `proxy` pass on the EOF of a pipe or socket 0.1 s later, and only if no signal came. Go has no call that waits for the signals in delivery on other threads, so this is a bound in time: a thread that is descheduled for longer with the signal in hand would still lose the race.

**Test.** `TestInterruptThatAlsoEndsTheProducerSendsNoFIN` (cli).

**Cost.** The FIN of piped input is saved 0.1 s later, unless its writer had gone before the open. Its bytes, and files, are not delayed.

**A wrong turn.** The delay at first made ssh sessions end `truncated`: the write of the last reply to the departed ssh failed, and aborted the upload before its FIN. `TestProxySessionThatEndsLikeSSHIsDelivered` showed it. `Relay` now gives the upload up to a second after such a failure.
It also let a closed port fail `echo ... | send --wait` before its FIN was saved, so that it could not be retried. Hence the exception for a writer that has already gone.
