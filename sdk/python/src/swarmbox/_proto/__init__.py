"""Generated from proto/api/v1/api.proto by `make generate`."""
