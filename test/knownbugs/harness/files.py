"""Runs a file agent, and writes the files of its jobs."""


FINAL_JOB_STATES = {"installed", "completed", "interrupted", "superseded", "command_failed", "failed", "expired", "cancelled"}
