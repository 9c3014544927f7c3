#!/usr/bin/env bash
# Starts or stops one PostgreSQL server of the peer benchmark. Run it on each host.
#
#   postgres.sh primary DIR ADDRESS PORT
#   postgres.sh standby DIR ADDRESS PORT PRIMARY_HOST PRIMARY_PORT
#   postgres.sh stop DIR
#
# DIR is a new folder for the data, and ADDRESS is the one to listen on. PGPASSWORD is the
# password of the user "bench". PGBIN names the folder of PostgreSQL's programs if they are not on
# the PATH. PG_BUFFERS (8GB) and PG_MAX_WAL (8GB) size the server for its machine.
set -euo pipefail

usage() {
  sed -n '2,10s/^# \{0,1\}//p' "$0" >&2
  exit 2
}

# PostgreSQL refuses to run as root.
pg() {
  local program="${PGBIN:+$PGBIN/}$1"
  shift
  if [[ $EUID == 0 ]]; then
    setpriv --reuid=nobody --regid="$(id -g nobody)" --clear-groups "$program" "$@"
  else
    "$program" "$@"
  fi
}

make_folder() {
  : "${PGPASSWORD:?set PGPASSWORD to a password for the benchmark user}"
  mkdir -m 700 "$dir"
  if [[ $EUID == 0 ]]; then chown nobody "$dir"; fi
  cd "$dir"
}

start() {
  cat >>"$dir/data/postgresql.conf" <<EOF
listen_addresses = '$1'
port = $2
cluster_name = '$(hostname)-$2'
EOF
  pg pg_ctl --pgdata "$dir/data" --log "$dir/postgres.log" --wait --timeout 300 start
}

primary() {
  make_folder
  (umask 077 && printf '%s\n' "$PGPASSWORD" >password)
  chown --reference=. password
  pg initdb --pgdata "$dir/data" --username bench --pwfile password --auth scram-sha-256 \
    --locale C --encoding UTF8 --wal-segsize 64 >/dev/null
  rm password
  printf 'host %s bench all scram-sha-256\n' all replication >>data/pg_hba.conf
  cat >>data/postgresql.conf <<EOF
unix_socket_directories = ''
max_connections = 600
max_wal_senders = 20
shared_buffers = ${PG_BUFFERS:-8GB}
max_wal_size = ${PG_MAX_WAL:-8GB}
# Standbys are copied side by side, and one's checkpoint must not recycle the log that another needs.
wal_keep_size = 1GB
wal_buffers = 64MB
wal_init_zero = off
wal_writer_delay = 1ms
wal_writer_flush_after = 0
# With the primary, three standbys are a majority of seven. Each session chooses whether to wait.
synchronous_standby_names = 'ANY 3 (*)'
synchronous_commit = local
EOF
  start "$1" "$2"
}

standby() {
  make_folder
  pg pg_isready --host "$3" --port "$4" --username bench --timeout 30 >/dev/null
  pg pg_basebackup --pgdata "$dir/data" --host "$3" --port "$4" --username bench \
    --checkpoint fast --write-recovery-conf --create-slot --slot "standby_${RANDOM}_$RANDOM"
  start "$1" "$2"
}

[[ $# -ge 2 ]] || usage
dir=$(realpath -m "$2")
case "$1 $#" in
  "primary 4") primary "${@:3}" ;;
  "standby 6") standby "${@:3}" ;;
  "stop 2") cd / && pg pg_ctl --pgdata "$dir/data" --mode immediate stop ;;
  *) usage ;;
esac
