"""Runs the generated units under a private `systemd --user`, in new mount, network, PID and cgroup namespaces.

Needs root. /etc, /run, /var/lib, /var/tmp, /home, /boot and /usr/local/bin are private, so nothing is installed on the machine.
"""
from deployment import *


def run_shell(script, directory=None):
    result = subprocess.run(["sh", "-ec", script], cwd=directory, capture_output=True, text=True, check=False)
    require(result.returncode == 0, f"{script}: {result.stdout + result.stderr}")
    return result.stdout.strip()


def enter_namespaces():
    if os.environ.get("IS_IN_NAMESPACE"):
        require(os.getpid() == 1, "IS_IN_NAMESPACE is set outside the script's PID namespace")
        return
    with open("/proc/self/cgroup") as file:
        own_group = next(line[3:].strip() for line in file if line.startswith("0::"))
    group = tempfile.mkdtemp(prefix="passvpn-test-", dir=run_shell("findmnt -n -f -t cgroup2 -o TARGET") + own_group)
    try:
        exit_code = subprocess.run(["sh", "-ec", 'echo $$ > "$0/cgroup.procs"; exec "$@"', group, "unshare", "--net", "--mount", "--cgroup", "--pid", "--kill-child",
                                    "--mount-proc", sys.executable, *sys.argv], env=dict(os.environ, IS_IN_NAMESPACE="1"), check=False).returncode
    finally:
        for path, _, _ in os.walk(group, topdown=False):
            os.rmdir(path)
    sys.exit(exit_code)


def start_service_manager(d):
    run_shell(f"""cp -a /etc private-etc; mount --bind private-etc /etc; cp "{PASSVPN}" executable
        for path in /run /var/lib /var/tmp /home /boot /usr/local/bin /etc/systemd/system; do mkdir -p "private$path"; mount --bind "private$path" $path; done
        chmod 1777 /var/tmp; install executable /usr/local/bin/passvpn
        mount -t tmpfs tmpfs /dev/net; mknod -m 666 /dev/net/tun c 10 200
        mount -t cgroup2 none /sys/fs/cgroup
        touch console.log; mount --bind console.log /dev/console; mount --bind /dev/null /dev/kmsg
        mkdir -p /run/systemd/inaccessible; mkdir -m 0 /run/systemd/inaccessible/dir
        mkdir -p /run/systemd/system /run/user/0 /etc/systemd/system/service.d
        for name in default basic; do printf '[Unit]\\nDescription=test\\n' > /etc/systemd/system/$name.target; done
        printf '[Service]\\nStandardOutput=append:{d.root}/units.log\\nWorkingDirectory=/\\n' > /etc/systemd/system/service.d/log.conf""", d.root)
    # XDG_CONFIG_HOME and XDG_STATE_HOME give StateDirectory the path that it has in a system instance.
    os.environ.update(XDG_RUNTIME_DIR="/run/user/0", XDG_CONFIG_HOME="/var/lib", XDG_STATE_HOME="/var/lib", SYSTEMD_UNIT_PATH="/etc/systemd/system")
    with open(d.get_path("systemd.log"), "ab") as output:
        d.processes["systemd"] = subprocess.Popen(["/lib/systemd/systemd", "--user", "--log-target=console"], stdin=subprocess.DEVNULL, stdout=output, stderr=output)
    require(wait_until(lambda: os.path.exists("/run/user/0/systemd/private"), 10), d.read_log("systemd"))


def install_unit(d, name, is_on_own_machine=True):
    """Step 4 of the deployment. With is_on_own_machine, the unchanged unit is installed as NAME.service."""
    unit = name + ".service" if is_on_own_machine else '$(basename "$name"/*.service)'
    run_shell(f"""name={name}; unit={unit}
        id passvpn || useradd --system --no-log-init passvpn
        mkdir -p /etc/passvpn; cp -R "$name" /etc/passvpn/; chown -R passvpn "/etc/passvpn/$name"
        install -m 644 "$name"/*.service "/etc/systemd/system/$unit"
        systemctl --user daemon-reload; systemctl --user start "$unit" """, d.get_path("deployment", "nodes"))
