"""Cases in plain use, without a fault. Usage: plain_use_cases.py CASE [--control]"""
import os
import sqlite3
import sys
import time

from harness import *


def build_environment(cluster):
    return dict({key: value for key, value in os.environ.items() if "proxy" not in key.lower()}, PASSVPN_PROFILE=cluster.description["engineer_profile"])


def check_changing_file():
    """A database that gets a row every 50 ms keeps a directory's pull from fetching the unchanged files after it. The control writes no row."""
    with Cluster() as cluster:
        for index in range(5):
            write_file(f"{cluster.payload_directory}/data/scene-{index}.raw", os.urandom(1000))
        database = sqlite3.connect(f"{cluster.payload_directory}/data/catalog.db", isolation_level=None)
        database.executescript("create table samples(value); insert into samples values (randomblob(20000000)); create table readings(value);")
        pull, started_at = cluster.start_cli("pull", "sat-001:data", "copy"), time.monotonic()
        while pull.poll() is None and time.monotonic() - started_at < 150:
            if not IS_CONTROL:
                database.execute("insert into readings values (1)")
            time.sleep(0.05)
        result = cluster.finish_cli(pull, 1)
        names = [name for name in list_files(cluster.get_path("copy")) if name.startswith("scene")]
        return len(names) != 5, f"pull exited {result.returncode} after {time.monotonic() - started_at:.0f} s with {len(names)} of 5 unchanged files: {result.stderr.splitlines()[-1:]}"


def check_older_directory():
    """Release 2 adds a file to release 1, and arrives first. Release 1 must be superseded. In the control, release 2 changes the file."""
    server = CommandServer()
    with Cluster(up_arguments=["--forward", f"sat-001:9000=127.0.0.1:{server.port}"]) as cluster:
        content = os.urandom(500_000)
        write_file(cluster.get_path("release", "program"), content)
        cluster.end_pass()
        first = cluster.run_json("push", "release", "sat-001:release", "--priority", "bulk", "--then", "9000=activate 1")
        write_file(cluster.get_path("release", "program" if IS_CONTROL else "patch"), b"release 2")
        second = cluster.run_json("push", "release", "sat-001:release", "--then", "9000=activate 2")
        cluster.start_pass()
        states = [cluster.wait_for_job(job["job_id"])["targets"][0]["state"] for job in (first, second)]
        return server.lines[-1] != "activate 2", f"states {states}, commands {server.lines}"


def check_absolute_link():
    """A directory's pull silently omits an absolute link to a regular file inside the agent's directory. The control's link is relative."""
    with Cluster() as cluster:
        target_path = write_file(f"{cluster.payload_directory}/scenes/1.raw", b"scene")
        os.mkdir(f"{cluster.payload_directory}/selected")
        os.symlink("../scenes/1.raw" if IS_CONTROL else target_path, f"{cluster.payload_directory}/selected/1.raw")
        result = cluster.run_cli("pull", "sat-001:selected", "copy")
        return result.returncode == 0 and not list_files(cluster.get_path("copy")), f"pull exited {result.returncode}: {result.stdout.strip()}"


run_script(globals()["check_" + sys.argv[1]])
