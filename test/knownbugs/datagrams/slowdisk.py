"""Slows the disk of a node."""
from netcluster import *


def delay_fsync(cluster, name, delay_s):
    tracer = subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace=fsync,fdatasync", "-e", f"inject=fsync,fdatasync:delay_exit={int(delay_s * 1e6)}",
                               "-p", str(cluster.processes[name].pid)])
    cluster.clients.append(tracer)
    time.sleep(1)
    require_result(tracer.poll() is None, "strace exited")
