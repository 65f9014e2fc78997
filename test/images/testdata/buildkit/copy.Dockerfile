COPY a.txt /file
COPY a.txt /dir/
COPY b.txt /dir
COPY a.txt b.txt /two/
COPY docs /docs
COPY private /private
COPY private/ /dir
COPY hidden /hidden
COPY ../a.txt /docs/./y.txt /above/.
COPY ["odd/with space", "odd/arr[[]0].txt", "odd/\\$id", "/odd/"]
WORKDIR /w
COPY a.txt .
COPY a.txt ../up/
COPY b.txt rel/name
