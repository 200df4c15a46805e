"""agents-5: a pull above the downlink share fills the disk that also has its state directory (another disk with --control).

The payload then removes the file. Once the disk has grown, the repeat must store the file.
"""
from harness import *


def check_repeat(cluster):
    require_value(LIBC.unshare(CLONE_NEWNS) == 0, "unshare(CLONE_NEWNS) failed")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    disk, content = os.path.join(cluster.directory, "client"), os.urandom(110 * MIB)
    os.mkdir(disk)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=100m", "none", disk], check=True)
    cluster.cleanups.append(lambda: subprocess.run(["umount", "-l", disk], check=False))
    cluster.start_cluster([("gs-01", "sat-001", 0, 3000, 2_000_000, 200_000_000)], downlink_limit_bytes=64 * MIB)
    source, destination = os.path.join(cluster.manifest["spacecraft"][0]["payload_directory"], "scene"), os.path.join(disk, "scene")
    with open(source, "wb") as file:
        file.write(content)
    os.environ["PASSVPN_STATE_DIR"] = os.path.join(cluster.directory if IS_CONTROL else disk, "state")
    first = cluster.run_cli("pull", "sat-001:scene", destination, profile=cluster.engineer_profile)
    require_value(b"no space" in first.stderr, f"the disk did not fill: {first.stderr}")
    log_message(first.stderr.decode().splitlines()[-1])
    os.remove(source)
    subprocess.run(["mount", "-o", "remount,size=400m", disk], check=True)
    repeat = cluster.run_cli("pull", "sat-001:scene", destination, profile=cluster.engineer_profile)
    is_stored = os.path.exists(destination) and os.path.getsize(destination) == len(content)
    return not is_stored, f"the repeat exited {repeat.returncode}: {repeat.stderr.decode().splitlines()[-1]}"


run_script(check_repeat)
