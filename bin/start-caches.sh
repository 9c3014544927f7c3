# Sourced by bin/tidemark. Java starts several times faster from an ahead-of-time cache, which fits
# only one Java and one set of jars. So the caches are made on each machine, in the background, the
# first time that they are missed. Without them everything works, and starts more slowly.

# A training that began this long ago and left nothing is tried again.
RETRY_MINUTES=60
# The training runs three small nodes, for which a small machine has no room.
LEAST_MIB=4096

# Prints the folder for this install's and this Java's caches, or nothing if there can be none.
cache_folder() {
  root=${TIDEMARK_CACHE:-${CACHE_DIRECTORY:-${XDG_CACHE_HOME:-${HOME:-}/.cache}/tidemark}}
  [ "$root" != off ] && command -v cksum >/dev/null || return 0
  # A cache is code, so it must be this user's own.
  [ -O "$root" ] || (umask 077 && mkdir -p "$root" && [ -O "$root" ]) 2>/dev/null || return 0
  # A folder's listing would have its count of blocks, which can grow when new files are written back.
  sum=$(LC_ALL=C TZ=UTC ls -dlLn --time-style=+%s.%N "$lib"/* "$JAVA_HOME/release" "$home"/conf/* 2>&1 | cksum)
  echo "$root/${sum%% *}"
}

# Removes the caches of installs that are gone, and this install's earlier ones.
drop_stale_caches() {
  for install in "${cache%/*}"/[0-9]*/install; do
    if [ -L "$install" ] && { [ ! -e "$install" ] || [ "$(readlink "$install")" = "$lib" ]; }; then
      rm -rf "${install%/install}"
    fi
  done
}

# The training may run beside a node, so it spares the processor.
make_caches() {
  drop_stale_caches
  ln -s "$lib" "$cache/install"
  [ "$(allowed_mib)" -ge $LEAST_MIB ] || return 0
  set -- "$JAVA_HOME/bin/java" "@$home/conf/java.options" -Djava.io.tmpdir="$temporary" \
    -XX:+UnlockDiagnosticVMOptions -XX:-AOTRecordTraining -cp "$lib/*" \
    -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2
  nice -n 19 "$@" "@$home/conf/node.options" -Xmx512m -XX:AOTCacheOutput="$cache/node.new" \
    io.tidemark.cli.Training "$cache/cluster" \
    "$@" $command_options -Xmx512m -XX:AOTCacheOutput="$cache/command.new" \
    io.tidemark.cli.Training "$cache/cluster" &&
    sync "$cache/node.new" "$cache/command.new" &&
    mv "$cache/node.new" "$cache/node.aot" &&
    mv "$cache/command.new" "$cache/command.aot" || true
  rm -rf "$cache/cluster" "$cache"/*.new*
  echo "The training has ended."
}

# Sets $cache_file to the cache of this kind, node or command, if there is one.
look_for_cache() {
  cache_file=
  cache=$(cache_folder)
  [ -z "$cache" ] || [ ! -r "$cache/$1.aot" ] || cache_file=$cache/$1.aot
}

# Looks for the cache of this kind, and has the caches made if it is missing.
find_cache() {
  look_for_cache "$1"
  if [ -n "$cache" ] && [ -z "$cache_file" ]; then
    find "$cache" -maxdepth 0 -mmin +$RETRY_MINUTES -exec rm -rf {} + 2>/dev/null || true
    # Of several commands that begin together, one makes the folder.
    if mkdir "$cache" 2>/dev/null; then
      # Redirected for the function alone, the old output would stay open, and its reader wait.
      (
        exec </dev/null >"$cache/training.log" 2>&1
        make_caches &
      )
    fi
  fi
}
