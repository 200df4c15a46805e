# jobs-16: a payload's first command never started after a restart of the agent

- **Found by:** a model tester.
- **Symptom:** It ended `command_failed`, because the agent's directory seemed newer than the job.
- **Cause:** The directory was dated only at the first command.
- **Fix:** The agent asks for the time from its start, and at each request, until it has dated the directory.
- **Test:** `TestLinuxStateIsDatedWithoutACommand`.
- **Cost:** While time queries are dropped, each request waits 250 ms.
