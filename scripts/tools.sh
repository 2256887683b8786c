# Functions that install tools under .tools, without root access. Source this file.
# An installation is repeated if its package list changes or if it was interrupted.

repository_directory=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)
tools_directory=$repository_directory/.tools
target_directory=$(cd "$repository_directory" && realpath --canonicalize-missing "${CARGO_TARGET_DIR:-target}")

# Usage: install_conda_environment NAME PACKAGE...
install_conda_environment() {
    install_once micromamba create_conda_environment "$@"
}

# Usage: install_debian_packages NAME PACKAGE... Unpacks exactly these packages.
install_debian_packages() {
    install_once apt-get unpack_debian_packages "$@"
}

# Usage: install_debian_root NAME RELEASE PACKAGE... Unpacks the packages of any release, with their dependencies.
install_debian_root() {
    install_once apt-get unpack_debian_root "$@"
}

# Usage: install_python_packages NAME PACKAGE...
install_python_packages() {
    install_once python3 create_python_environment "$@"
}

install_swift() {
    install_debian_root swift trixie swiftlang swiftlang-dev libc6-dev libstdc++-14-dev
}

# Usage: install_once REQUIRED_PROGRAM FUNCTION NAME PACKAGE...
install_once() {
    local program=$1 function=$2 directory=$tools_directory/$3
    shift 3
    if [[ -f $directory/installed && $(<"$directory/installed") == "$*" ]]; then
        return
    fi
    if ! has_program "$program"; then
        echo "Cannot install $*: $program is not on PATH. Install $program and run this again." >&2
        exit 1
    fi
    echo "Installing $* in $directory"
    rm -rf "$directory"
    mkdir -p "$tools_directory"
    "$function" "$directory" "$@"
    echo "$*" >"$directory/installed"
}

has_program() {
    command -v "$1" >/dev/null
}

# The functions below take DIRECTORY PACKAGE..., and return their status even where `set -e` is ignored.

create_conda_environment() {
    local installer
    for installer in micromamba mamba conda; do
        if has_program "$installer"; then
            "$installer" create --yes --quiet --override-channels --channel conda-forge --prefix "$@"
            return
        fi
    done
    return 1
}

# Uses the package lists that the system already has.
unpack_debian_packages() {
    local archive
    has_program apt-get && mkdir -p "$1" && (cd "$1" && apt-get download --quiet "${@:2}") || return
    for archive in "$1"/*.deb; do
        dpkg-deb --extract "$archive" "$1" && rm "$archive" || return
    done
}

# Takes DIRECTORY RELEASE PACKAGE... Uses the system's mirror with package lists of its own, and runs no package's scripts.
unpack_debian_root() {
    local root=$1 release=$2 state=$1/apt mirror
    mirror=$(apt-get indextargets --format '$(REPO_URI)' 'Label: Debian' | sed -n 1p)
    if [[ -z $mirror ]]; then
        echo "apt has no package list of a Debian mirror. Run apt-get update on Debian, and run this again." >&2
        return 1
    fi
    mkdir -p "$state"/{lists,archives}/partial "$root"/{dev,proc,tmp} && : >"$state/status" || return
    echo "deb [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] $mirror $release main" >"$state/sources.list"
    local apt_get=(apt-get -qq -o "Dir::Etc::SourceList=$state/sources.list" -o Dir::Etc::SourceParts=-
        -o "Dir::State::Lists=$state/lists" -o "Dir::State::Status=$state/status" -o "Dir::Cache=$state"
        -o "APT::Sandbox::User=$(id -un)")
    "${apt_get[@]}" update &&
        "${apt_get[@]}" install --yes --download-only --no-install-recommends "${@:3}" &&
        printf '%s\0' "$state"/archives/*.deb | xargs -0 -I {} dpkg-deb --extract {} "$root" &&
        ln -s usr/{bin,lib,lib64} "$root" && rm -r "$state"
}

create_python_environment() {
    python3 -m venv "$1" && "$1/bin/pip" install --quiet "${@:2}"
}
