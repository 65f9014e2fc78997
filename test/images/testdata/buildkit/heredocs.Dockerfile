ENV V=v
ONBUILD COPY a.txt /triggered/$V
ONBUILD ENV W=w
FROM base
COPY <<A <<'B' /two/
$V$W "quoted" \$V
A
$V
B
COPY --chmod=755 --chown=ann <<-A /one/script
	tabbed
	A
RUN <<E
false
echo $V >/plain
E
RUN cat <<A >/first && cat <<-"B" >/second
$V
A
	$V
	B
RUN <<E
#!/bin/awk -f
BEGIN { print "awk" >"/awk" }
E
