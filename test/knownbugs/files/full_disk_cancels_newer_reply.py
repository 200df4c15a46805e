"""Usage: full_disk_cancels_newer_reply.py [--control].

A pull of 4 MiB fills a disk of 3 MiB. The source is replaced by 5 MiB, and a repeat gets that reply (--control: after the disk is enlarged).
The payload then removes the file. After a repeat on a larger disk, the destination must have the newer content.
"""
from harness import *


def check_repeat():
    with Cluster() as cluster:
        cluster.attach_tun_payload()
        cluster.start_agent()
        os.mkdir(disk := cluster.get_path("disk"))
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=3m", "tmpfs", disk], check=True)
        try:
            source, destination = os.path.join(cluster.payload_directory, "scene"), os.path.join(disk, "scene")
            run_pull = lambda: print(cluster.run_cli("pull", "sat-001:scene", destination).stderr)
            enlarge_disk = lambda: subprocess.run(["mount", "-o", "remount,size=50m", disk], check=True)
            write_file(source, os.urandom(4 << 20))
            run_pull()
            write_file(source, content := os.urandom(5 << 20))
            if IS_CONTROL:
                enlarge_disk()
            run_pull()
            os.remove(source)
            enlarge_disk()
            run_pull()
            return read_file(destination) != content, f"the destination has {os.path.getsize(destination)} bytes, expected {len(content)}"
        finally:
            subprocess.run(["umount", "--lazy", disk], check=False)


enter_private_namespaces()
run_script(check_repeat)
