# docker build -f deploy/Dockerfile -t tidemark .
FROM golang:1.26-bookworm AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN make dist/tidemark && mkdir /empty

FROM gcr.io/distroless/base-debian12:nonroot
COPY --from=build /src/dist/tidemark /usr/bin/tidemark
COPY --from=build --chown=nonroot:nonroot /empty /var/lib/tidemark
VOLUME /var/lib/tidemark
EXPOSE 7401
ENTRYPOINT ["/usr/bin/tidemark"]
CMD ["serve", "--json", "--config", "/etc/tidemark/node.toml"]
