#!/bin/bash
# Stands in for ssh, scp, dpkg, chown and systemctl, according to the name that it is run by.
# Each machine is a folder in $MACHINES, and every path that a command names is taken to be inside that folder.
set -euo pipefail

case ${0##*/} in
scp)
    target=${!#}
    machine=${target%%:*} path=${target#*:}
    [[ $path == /* ]] || path=/root/$path
    root=$MACHINES/${machine#root@}
    # All machines share this one's ports.
    [[ $1 != pair.flags ]] || sed -i -f "$root/run/addresses" "$1"
    cp "${@:1:$#-1}" "$root$path"
    ;;
ssh)
    export MACHINE=$MACHINES/${1#root@}
    cd "$MACHINE/root"
    [[ $2 == tar\ * ]] || exec </dev/null
    exec sh -c "${2// \// $MACHINE/}"
    ;;
dpkg)
    # The machine has no other package, so the one that has useradd is the running system's.
    # Build machines often tell dpkg never to ask about edited files, which a server does not.
    exec /usr/bin/dpkg --root="$MACHINE" --log=/dev/null --force-not-root,depends,script-chrootless,bad-path \
        --refuse-confold,confdef,confnew "$@"
    ;;
chown) ;;
systemctl)
    # A machine runs one unit. Its program is the one that the installed unit file names, and the test gives its flags.
    action=$1 unit=$(cat "$MACHINE/run/unit")
    shift
    [[ " $* " == *" $unit "* ]] || exit 0
    case $action in
    start) flock -n "$MACHINE/run/lock" true || exit 0 ;;
    enable) exit 0 ;;
    restart | disable)
        [[ ! -e $MACHINE/run/pid ]] || kill "$(cat "$MACHINE/run/pid")"
        rm -f "$MACHINE/run/pid"
        [[ $action == restart ]] || exec flock "$MACHINE/run/lock" true
        ;;
    try-restart)
        kill "$(cat "$MACHINE/run/pid")"
        echo "${MACHINE##*/}" >>"$MACHINES/restarted"
        ;;
    *) exit 1 ;;
    esac
    read -r program role _ < <(sed -n 's/^ExecStart=//p' "$MACHINE/lib/systemd/system/$unit.service")
    mapfile -t flags <"$MACHINE/run/flags"
    if [[ $(<"$MACHINE/lib/systemd/system/$unit.service") =~ --pair-file\ ([^ ]+) ]]; then
        flags+=(--pair-file "$MACHINE${BASH_REMATCH[1]}")
    fi
    # The process holds this lock for as long as it lives, so taking it waits for the old one to end.
    exec 9>"$MACHINE/run/lock"
    flock 9
    "$MACHINE$program" "$role" "${flags[@]}" >>"$MACHINE/run/log" 2>&1 &
    echo $! >"$MACHINE/run/pid"
    ;;
esac
