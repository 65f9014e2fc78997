package apiv1

import _ "embed"

// OpenAPI describes the HTTP form of the API. It is generated from api.proto, http.yaml and openapi.yaml.
//
//go:embed api.swagger.json
var OpenAPI []byte
