# The operations on files that the public API lacks. It needs sh, and coreutils or BusyBox.
# Arguments: an operation, then absolute paths. Each record that it prints ends with "//\n", which no path holds.

fail() {
	echo "$2" >&2
	exit "$1"
}

# A test cannot tell a path that is absent from one that may not be looked at, and stat's message can.
must_exist() {
	[ -e "$1" ] || why=$(LC_ALL=C stat "$1" 2>&1) || case ${why##*: } in
	'No such file or directory'* | 'Not a directory'*) fail 44 "$1 does not exist" ;;
	*) fail 1 "$why" ;;
	esac
}

# describe START MINDEPTH MAXDEPTH prints a record for each entry, and then two more for each symbolic link.
describe() {
	find "$1" -mindepth "$2" -maxdepth "$3" -exec stat -c 'entry %f %s %Y %U %G %n//' {} + || exit
	find "$1" -mindepth "$2" -maxdepth "$3" -type l -exec sh -c '
		for link; do
			printf "link %s %s//\n%s//\n" "$(stat -L -c %f "$link" 2>/dev/null || echo 0)" "$link" "$(readlink -f "$link")"
		done' sh {} +
}

case $1 in
places)
	printf '%s//\n%s//\n' "$PWD" "$HOME"
	;;
stat)
	must_exist "$2"
	describe "$2" 0 0
	;;
list)
	must_exist "$2"
	[ -d "$2" ] || fail 1 "$2 is not a directory"
	describe "${2%/}/" 1 "$3"
	;;
mkdir)
	[ -d "$2" ] && fail 49 "$2 already exists"
	mkdir -p "$2" && describe "$2" 0 0
	;;
move)
	must_exist "$2"
	mkdir -p "${3%/*}/" && mv -fT "$2" "$3" && describe "$3" 0 0
	;;
remove)
	rm -rf "$2"
	;;
esac
