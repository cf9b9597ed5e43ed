# Sourced by bin/stillframe in a checkout. Each state of the sources is built once, into a directory of its own under
# .build/ that is laid out as an installed package. So a rebuild never changes the jars of a running node.

sources=(pom.xml .mvn bin client/pom.xml client/src/main server/pom.xml server/src/main cli/pom.xml cli/src/main)

# Prints the directory that holds the build of the checkout $1, building it first if the sources have changed.
current_build() {
  cd "$1" || exit 1
  build=$1/.build/$(checksum_of_sources)
  if [[ ! -d $build ]]; then
    mkdir -p .build || exit 1
    lock .build/lock
    [[ -d $build ]] || build_from_copy >&2
  fi
  echo "$build"
}

checksum_of_sources() {
  find "${sources[@]}" -type f -exec cksum {} + | LC_ALL=C sort | cksum | tr ' ' -
}

# Sets $build. Working on a copy keeps it apart from edits, and from Maven running in the checkout.
build_from_copy() {
  find_build_tools
  scratch=$(mktemp -d "$PWD/.build/scratch.XXXXXX") || exit 1
  trap 'rm -rf "$scratch"' EXIT
  tar -cf - "${sources[@]}" | tar -xf - -C "$scratch" || exit 1
  build=$PWD/.build/$(cd "$scratch" && checksum_of_sources)
  [[ ! -d $build ]] || return 0

  echo "stillframe: building (once for each change of the sources)"
  if ! (cd "$scratch" && mvn -q -B -Pdist -Dmaven.test.skip package) >"$scratch/log" 2>&1 </dev/null; then
    cat "$scratch/log"
    fail "the build failed; Maven's output is above."
  fi
  rm "$scratch"/bin/{test,package,lib/build.sh}
  mv "$scratch/bin" "$scratch/cli/target/dist" || exit 1
  delete_unused_builds
  mv "$scratch/cli/target/dist" "$build" || exit 1
}

# Keeps the newest build, which a command may be about to run, and any that a process has on its command line.
delete_unused_builds() {
  local running old
  running=$(ps -A -ww -o args=) || return 0
  ls -dt "$PWD"/.build/[0-9]* 2>/dev/null | tail -n +2 | while read -r old; do
    [[ $running == *"$old/"* ]] || rm -rf "$old"
  done
}
