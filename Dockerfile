# docs/deploy.md says how to run it.
FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -o /out/harborlined ./cmd/harborlined && mkdir /out/data

# Nodes trust only their cluster's own CA. The public roots are for --webhook and --bucket.
FROM scratch
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /out/harborlined /harborlined
COPY --from=build --chown=65532:65532 /out/data /var/lib/harborline
USER 65532:65532
ENTRYPOINT ["/harborlined"]
