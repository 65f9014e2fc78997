# What the OpenAPI description needs beyond api.proto and http.yaml.
openapiOptions:
  file:
    - file: api/v1/api.proto
      option:
        info:
          title: Swarmbox
          version: v1
          description: Exec answers with one ExecEvent per line. If it fails midway, the last line holds "error".
        securityDefinitions:
          security:
            token:
              type: TYPE_API_KEY
              in: IN_HEADER
              name: Authorization
              description: '"Bearer TOKEN", on a cluster with credentials.'
        security:
          - securityRequirement:
              token: {}
        responses:
          default:
            description: An error, whose code gives the HTTP status.
            schema:
              jsonSchema:
                ref: .swarmbox.v1.Error
  method:
    - method: swarmbox.v1.Swarmbox.Exec
      option:
        produces: [application/x-ndjson]
        responses:
          "200":
            description: One event per line.
            schema:
              jsonSchema:
                ref: .swarmbox.v1.ExecEvent
