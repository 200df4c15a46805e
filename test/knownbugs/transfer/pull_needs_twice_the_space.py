"""A file of 60 MiB is pulled to an empty file system of 100 MiB, which also has the state directory, as a laptop's disk does. It needs root.

Each of four pulls must succeed. --directory pulls 6 files of 10 MiB. --control has the state directory on another file system.
"""
from harness import *


def check_pulls():
    enter_private_namespaces()
    with Cluster(downlink_bps=400_000_000) as cluster:
        file_count = 6 if "--directory" in sys.argv else 1
        for index in range(file_count):
            write_file(os.path.join(cluster.payload_directory, f"data/{index}.raw"), os.urandom((60 << 20) // file_count))
        os.makedirs(cluster.get_path("disk"))
        errors = []
        for index in range(4):
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={102400 + 100 * index}k", "tmpfs", cluster.get_path("disk")], check=True)
            result = cluster.run_cli("pull", "sat-001:data" if file_count > 1 else "sat-001:data/0.raw", "disk/copy", state="state" if IS_CONTROL else "disk/state")
            subprocess.run(["umount", cluster.get_path("disk")], check=True)
            if result.returncode != 0:
                errors.append(result.stderr.strip().splitlines()[-1])
        return bool(errors), f"{len(errors)} of 4 pulls failed: {errors[:1]}"


run_script(check_pulls)
