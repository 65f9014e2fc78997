TOOLS := $(CURDIR)/.tools
export PATH := $(TOOLS):$(PATH)

.PHONY: build generate
build:
	CGO_ENABLED=0 go build -o bin/swarmbox ./cmd/swarmbox

$(TOOLS)/%: tools/go.mod
	cd tools && GOBIN=$(TOOLS) go install $$(go list tool | grep '/$*$$')

PROTO_TOOLS := buf protoc-gen-go protoc-gen-go-grpc protoc-gen-go-vtproto protoc-gen-grpc-gateway protoc-gen-openapiv2
generate: $(addprefix $(TOOLS)/,$(PROTO_TOOLS))
	cd proto && buf generate
