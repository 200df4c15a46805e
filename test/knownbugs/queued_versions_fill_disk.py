"""Usage: queued_versions_fill_disk.py [--control].

A file of 10 MiB is installed on a payload disk of 27 MiB, which has space for it and its replacement. Two further versions are pushed
in one gap (--control: each after the previous one is installed). The last version must be installed.
"""
import os

from harness.cluster import Cluster
from harness.files import start_agent, wait_for_job, write_file
from harness.passes import end_pass, start_pass
from harness.script import require_result, run_reproduction
from harness.streams import run_json_command


def reproduce_bug(is_control):
    with Cluster(station_count=1) as cluster:
        start_agent(cluster, disk_mib=27)
        start_pass(cluster, 200_000_000)
        content = os.urandom(10 << 20)
        write_file(cluster.directory, "firmware", content)
        require_result(run_json_command(cluster, "push", "firmware", "sat-001:", "--wait")["targets"][0]["state"] == "installed", "the first version was not installed")
        if not is_control:
            end_pass(cluster)
        job_ids = []
        for _ in range(2):
            content += os.urandom(1000)
            write_file(cluster.directory, "firmware", content)
            job_ids.append(run_json_command(cluster, "push", "firmware", "sat-001:", *["--wait"] * is_control)["job_id"])
        start_pass(cluster)
        targets = [wait_for_job(cluster, job_id) for job_id in job_ids]
        return targets[-1]["state"] != "installed", f"the versions ended {[(target['state'], target.get('message')) for target in targets]}"


run_reproduction(reproduce_bug)
