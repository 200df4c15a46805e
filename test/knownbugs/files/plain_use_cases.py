"""Cases in plain use, without a fault. Usage: plain_use_cases.py CASE [--control]"""
import os
import sys

from harness import *


def build_environment(cluster):
    return dict({key: value for key, value in os.environ.items() if "proxy" not in key.lower()}, PASSVPN_PROFILE=cluster.description["engineer_profile"])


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


run_script(globals()["check_" + sys.argv[1]])
