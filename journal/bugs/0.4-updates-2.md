# updates-2: rescue mode used a configuration that could no longer reach the modem

Found by a model tester.

**Symptom.** An update had changed the modem's address. When `data_dir` later failed, the spacecraft never had contact again.

**Cause.** Rescue mode keeps the first slot that stays up. After updates of only the configuration, that was the previous configuration.

**Fix.** Each executable first runs with the configuration that had the last contact. A rotation through all slots was rejected: it cannot tell a wrong slot from a time without passes, and would waste most turns.

**Test.** `TestRescueModeUsesTheConfigurationOfTheLastContact`.
