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
    opt: [paths=source_relative, features=marshal+unmarshal+unmarshal_unsafe+size+clone]
  - local: protoc-gen-grpc-gateway
    out: .
    opt: [paths=source_relative, grpc_api_configuration=api/v1/http.yaml]
  - local: protoc-gen-openapiv2
    out: .
    types: [swarmbox.v1]
    opt:
      - grpc_api_configuration=api/v1/http.yaml
      - openapi_configuration=api/v1/openapi.yaml
      - json_names_for_fields=false
      - disable_default_errors=true
      - simple_operation_ids=true
