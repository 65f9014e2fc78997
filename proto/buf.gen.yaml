version: v2
plugins:
  - local: protoc-gen-go
    out: .
    opt: paths=source_relative
  - local: protoc-gen-go-grpc
    out: .
    opt: paths=source_relative
  - local: protoc-gen-go-vtproto
    out: .
    opt: [paths=source_relative, features=marshal+unmarshal+size+clone]
  - local: protoc-gen-grpc-gateway
    out: .
    opt: [paths=source_relative, grpc_api_configuration=api/v1/http.yaml]
