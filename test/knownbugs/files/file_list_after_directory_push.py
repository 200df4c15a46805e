"""`file list`, then an installed push of a directory, then `file list` in a gap.

The listing must be "updated by the jobs that have ended since". --control pushes the files one by one.
"""
from harness import *


def check_listing():
    with Cluster() as cluster:
        write_file(os.path.join(cluster.payload_directory, "camera/gain.tbl"), b"x" * 10)
        cluster.run_json("file", "list", "sat-001", "--wait")
        expected = {"camera/gain.tbl": 2000, "camera/lut/red.tbl": 3000}
        for name, byte_count in expected.items():
            write_file(cluster.get_path(name), b"y" * byte_count)
        for name in expected if IS_CONTROL else ["camera"]:
            cluster.run_json("push", name, "sat-001:" + name, "--wait")
        time.sleep(2)
        cluster.end_pass()
        manifest = cluster.run_json("file", "list", "sat-001:camera")
        actual = {entry["path"]: entry["bytes"] for entry in manifest["files"]}
        print("sat-001:camera/lut lists", cluster.run_json("file", "list", "sat-001:camera/lut")["files"])
        return actual != expected and not manifest.get("message"), f"listed {actual}, on board {expected}; warning: {manifest.get('message')}"


run_script(check_listing)
