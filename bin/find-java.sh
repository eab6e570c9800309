# shellcheck shell=bash
# Sourced by the launcher and the scripts. Exports JAVA_HOME for a JDK 25 or later, or exits.

readonly REQUIRED_JAVA_VERSION=25

is_required_jdk() {
  local major_version
  [[ -x "$1/bin/java" && -r "$1/release" ]] || return 1
  major_version=$(sed -n 's/^JAVA_VERSION="\([0-9]*\).*/\1/p' "$1/release")
  ((${major_version:-0} >= REQUIRED_JAVA_VERSION))
}

find_java_home() {
  local candidate default_java
  default_java=$(readlink -f "$(command -v java)" 2>/dev/null || true)
  for candidate in "${JAVA_HOME:-}" "${default_java%/bin/java}" /usr/lib/jvm/* /opt/java/* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/*; do
    if is_required_jdk "$candidate"; then
      echo "$candidate"
      return
    fi
  done
  echo "onelog: no JDK $REQUIRED_JAVA_VERSION found. Install one from https://adoptium.net, or with" \
    "'sdk install java $REQUIRED_JAVA_VERSION-tem', then set JAVA_HOME if it is not in a standard directory." >&2
  return 1
}

require_maven() {
  if ! command -v mvn >/dev/null; then
    echo "onelog: building needs Maven 3.8 or later. Install it with 'apt install maven' or 'brew install maven'." >&2
    exit 1
  fi
}

JAVA_HOME=$(find_java_home) || exit 1
export JAVA_HOME
