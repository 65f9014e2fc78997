COPY *.txt /txt/
COPY docs/* /flat/
COPY d*s /spill/
COPY docs/**/*.md /deep/
COPY a.tx? /single
COPY .d* /dots/
COPY a.txt none* /some/
COPY none* /empty/
COPY none* /nothing
COPY links/* /followed/
