"""Independent small cases of `push` and `pull`. Usage: small_cases.py [CASE...] [--control]. Each function's docstring names its trigger."""

from harness import *


def check_delta_after_directory(cluster):
    """A file was last pushed inside a directory, and is now pushed alone with one changed byte."""
    content = os.urandom(2 << 20)
    write_file(cluster.get_path("app", "main.bin"), content + b"1")
    cluster.run_json("push", *(("app/main.bin", "sat-001:app/") if IS_CONTROL else ("app", "sat-001:app")), "--wait")
    write_file(cluster.get_path("app", "main.bin"), content + b"2")
    uplink_bytes = cluster.run_json("push", "app/main.bin", "sat-001:app/", "--wait")["uplink_bytes"]
    return uplink_bytes > len(content) // 2, f"{uplink_bytes} uplink bytes for one changed byte"


def check_signature_eviction(cluster):
    """After pushes of 1 MiB to 34 other paths, another machine pushes a file with one changed byte."""
    content = os.urandom(2 << 20)
    write_file(cluster.get_path("firmware.bin"), content + b"1")
    cluster.run_json("push", "firmware.bin", "sat-001:", "--wait")
    for index in range(0 if IS_CONTROL else 34):
        write_file(cluster.get_path("table.bin"), bytes([index]) * (1 << 20))
        cluster.run_json("push", "table.bin", f"sat-001:table-{index}.bin", "--wait")
    write_file(cluster.get_path("firmware.bin"), content + b"2")
    uplink_bytes = cluster.run_json("push", "firmware.bin", "sat-001:", "--wait", state="other")["uplink_bytes"]
    return uplink_bytes > len(content) // 2, f"{uplink_bytes} uplink bytes for one changed byte"


def run_cases():
    cases = {name.removeprefix("check_"): function for name, function in globals().items() if name.startswith("check_")}
    failed_names = []
    with Cluster(2, uplink_bps=40_000_000) as cluster:
        for name in [argument for argument in sys.argv[1:] if argument in cases] or cases:
            has_bug, description = cases[name](cluster)
            print(f"{name}: {description}")
            failed_names += [name] * has_bug
    return bool(failed_names), f"failed cases: {failed_names}"


run_script(run_cases)
