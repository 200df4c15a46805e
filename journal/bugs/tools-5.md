# tools-5: proxy ignored nohup

Found by a model tester of the tools.

**Cause.** Its handler for the SIGHUP of ssh enabled the signal although it was ignored.

**Fix.** An ignored SIGHUP stays ignored.

**Test.** `TestProxyUnderNohupIgnoresAHangUp`.

**Cost.** Under `nohup ssh`, the proxy ends with its stream, and no longer 1 s after ssh.
