"""Usage: queued_versions_fill_disk.py [--control].

A file of 10 MiB is installed on a payload disk of 27 MiB, which has space for it and its replacement. Two further versions are pushed
in one gap (--control: each after the previous one is installed). The last version must be installed.
"""
from harness import *


def check_pushes():
    with Cluster(uplink_bps=200_000_000) as cluster:
        cluster.attach_tun_payload()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=27m", "tmpfs", cluster.payload_directory], check=True)
        try:
            cluster.start_agent()
            source = write_file(cluster.get_path("firmware"), os.urandom(10 << 20))
            cluster.run_json("push", source, "sat-001:", "--wait")
            cluster.rates = "2000000,50000000"
            if not IS_CONTROL:
                cluster.end_pass()
            job_ids = []
            for _ in range(2):
                write_file(source, read_file(source) + os.urandom(1000))
                job_ids.append(cluster.run_json("push", source, "sat-001:", *["--wait"] * IS_CONTROL)["job_id"])
            if not IS_CONTROL:
                cluster.start_pass()
            targets = [cluster.wait_for_job(job_id)["targets"][0] for job_id in job_ids]
            if targets[-1]["state"] != "installed":
                cluster.run_cli("job", "retry", job_ids[-1])
                print("retry:", cluster.wait_for_job(job_ids[-1])["targets"][0]["state"])
            return targets[-1]["state"] != "installed", f"the versions ended {[(target['state'], target.get('message')) for target in targets]}"
        finally:
            subprocess.run(["umount", "--lazy", cluster.payload_directory], check=False)


enter_private_namespaces()
run_script(check_pushes)
