# shellcheck shell=bash
# Sourced by the launcher. The JDK's ahead-of-time cache holds a node's linked classes and
# lambdas, which shortens a start and a failover. It fits one JDK build only, so it is created by
# the container image's build and at installation. See journal/59-jvm-and-codecs.md.

# JDK 25 would run cached machine code on a CPU that lacks its instructions. The demo's method
# profiles would shorten the warm-up, but the code compiled from them takes 2% to 5% more CPU.
readonly AOT_OPTIONS="-XX:+UnlockDiagnosticVMOptions -XX:-AOTAdapterCaching -XX:-AOTReplayTraining"

# Prints class path $1 with its final wildcard expanded. The cache needs a fixed order, and the JVM
# would use that of the file system.
expand_class_path() {
  local IFS=: LC_ALL=C
  # shellcheck disable=SC2086 # The class path is split at colons, and its wildcard is expanded.
  set -- ${1/%\*/*.jar}
  echo "$*"
}

# Prints the path, in directory $1, of the cache for the expanded class path $2 and the optional
# variant $3. The name depends on the jars' contents, because JDK 25.0.3 accepts the cache of older
# jars, and runs its classes.
get_aot_cache_file() {
  local jars checksum
  IFS=: read -ra jars <<<"$2"
  checksum=$(cat "$JAVA_HOME/release" "${jars[@]}" | cksum)
  echo "$1/onelog-${3:+$3-}${checksum/ /-}.aot"
}

# Sets aot_options to use the cache in directory $1 for class path $2, if there is one. $3 is
# "gateway" for the cache of gateway-only nodes.
select_aot_options() {
  local cache_file
  if compgen -G "$1/*.aot" >/dev/null && [[ ! ${JAVA_OPTS:-} =~ AOT|Xshare|SharedArchive ]]; then
    cache_file=$(get_aot_cache_file "$1" "$2" "${3:-}")
    if [[ -r $cache_file ]]; then
      read -ra aot_options <<<"$AOT_OPTIONS -XX:+VerifySharedSpaces -Xlog:aot*=off,cds*=off"
      aot_options+=("-XX:AOTCache=$cache_file")
    fi
  fi
}

# Records the nodes of one demo of launcher $3, and writes the caches for class path $2 to directory $1.
create_aot_cache() {
  local cache_file gateway_file recording_files create_options
  cache_file=$(get_aot_cache_file "$1" "$2")
  gateway_file=$(get_aot_cache_file "$1" "$2" gateway)
  recording_directory=$(mktemp -d "$1/recording.XXXXXX")
  trap 'rm -rf "$recording_directory"' EXIT
  # A variable such as ONELOG_DATA_DIR would direct the demo's nodes to a real node's files.
  unset "${!ONELOG_@}"
  cd "$recording_directory" || return
  (
    # The demo's own process is no node.
    echo "pid$BASHPID.recording" >excluded-name
    # The gateway uses a relay, as those of a large fleet do.
    export ONELOG_TUNING_RELAY_MIN_PUBLISH_GAP=0ms ONELOG_TUNING_RELAY_MIN_BATCHES_PER_ROUND=0
    JAVA_OPTS="$AOT_OPTIONS -XX:AOTMode=record -XX:AOTConfiguration=%p.recording -Xlog:aot*=error" exec "$3" demo --with-gateway
  )
  # The node that the demo kills leaves an empty file, and the gateway the smallest of the others.
  mapfile -t recording_files < <(find . -name '*.recording' ! -name "$(<excluded-name)" -size +0 -printf '%s %p\n' | sort -n | cut -d' ' -f2)
  create_options="$AOT_OPTIONS -XX:AOTMode=create -Xlog:aot*=error"
  JAVA_OPTS="$create_options -XX:AOTConfiguration=${recording_files[-1]} -XX:AOTCache=cache" "$3" server
  JAVA_OPTS="$create_options -XX:AOTConfiguration=${recording_files[0]} -XX:AOTCache=gateway-cache" "$3" server
  rm -f "$1"/onelog-*.aot
  chmod 644 cache gateway-cache
  mv cache "$cache_file"
  mv gateway-cache "$gateway_file"
  echo "Created $cache_file and $gateway_file"
}
