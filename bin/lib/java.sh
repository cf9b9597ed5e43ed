# Sourced by the scripts in bin/.

fail() {
  echo "stillframe: $*" >&2
  exit 1
}

# Whether the directory $1 holds Java 25 or later, with the tool $2.
is_java_25() {
  [[ -x $1/bin/$2 && -r $1/release && $(<"$1/release") =~ JAVA_VERSION=\"([0-9]+) ]] && ((BASH_REMATCH[1] >= 25))
}

# Exports JAVA_HOME as a Java 25 that has the tool $1 (java or javac), even when the default Java is older.
find_java() {
  local on_path candidate
  on_path=$(command -v "$1") && on_path=$(readlink -f "$on_path")
  for candidate in "${JAVA_HOME:-}" "${on_path%/bin/*}" /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
    ~/.sdkman/candidates/java/* ~/.jdks/* /Library/Java/JavaVirtualMachines/*/Contents/Home; do
    if is_java_25 "$candidate" "$1"; then
      export JAVA_HOME=$candidate
      return
    fi
  done
  fail "found no JDK 25. Install one (the package openjdk-25-jdk, or from https://adoptium.net), or set JAVA_HOME to it."
}

find_build_tools() {
  find_java javac
  command -v mvn >/dev/null || fail "building needs Maven. Install the package maven, or see https://maven.apache.org."
}

# Holds a lock on the file $1 until the calling subshell ends. It only saves work: results appear by rename.
lock() {
  exec 9>"$1"
  if command -v flock >/dev/null; then flock 9; fi
}
