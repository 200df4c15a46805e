"""Usage: kept_file_waits_for_pass.py [--control]. It needs root.

A pull of a 12 MB file fails on a full disk, and its complete reply is kept. The payload rewrites the file. A repeat (--control: none)
fails too, and LOS leaves its newer reply incomplete. With free space, a repeat in the gap must store the kept reply within 10 s.
"""
from harness import *

FILE_BYTES = 12_000_000


def check_pull():
    with Cluster() as cluster:
        remote_path, disk_path, kept_content = os.path.join(cluster.payload_directory, "scene"), cluster.get_path("disk"), os.urandom(FILE_BYTES)

        def pull_to_full_disk():
            result = cluster.run_cli("pull", "sat-001:scene", "disk/", timeout_s=40)
            if "no space" not in result.stderr:
                raise SetupError(f"the pull did not fill the disk: {result.stderr}")

        def count_complete_replies():
            return sum(stream.get("is_reply_complete", False) for stream in cluster.run_json("stream", "list")["streams"])

        write_file(remote_path, kept_content)
        os.mkdir(disk_path)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=512k", "tmpfs", disk_path], check=True)
        try:
            pull_to_full_disk()
            wait_until(count_complete_replies, 30, "end of the first reply")
            cluster.rates = "2000000,2000000"  # The newer reply needs 48 s.
            cluster.end_pass()
            cluster.start_pass()
            write_file(remote_path, os.urandom(FILE_BYTES))
            if not IS_CONTROL:
                pull_to_full_disk()
            cluster.end_pass()
            if count_complete_replies() != 1:
                raise SetupError("expected exactly one complete reply at LOS")
            subprocess.run(["mount", "-o", "remount,size=100m", disk_path], check=True)
            result = cluster.run_cli("pull", "sat-001:scene", "disk/", timeout_s=10)
            is_stored = read_file(os.path.join(disk_path, "scene")) == kept_content
            return not is_stored, f"kept reply stored: {is_stored}; exit code {result.returncode}; {result.stderr[-300:]!r}"
        finally:
            subprocess.run(["umount", "--lazy", disk_path], check=False)


enter_private_namespaces()
run_script(check_pull)
