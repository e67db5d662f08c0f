# UNTRIED: this image has never been built or run. From the repository's root:
#
#   docker build -f deploy/Dockerfile -t safezone .
#   docker run -v /etc/safezone:/etc/safezone:ro -v safezone:/data -p 9100:9100 safezone site \
#       --name oslo --config /etc/safezone/safezone.toml --credentials /etc/safezone/credentials \
#       --data /data --listen 0.0.0.0:9100 --coordinator c0.example.com:9001
#
# The credentials must be readable by user 10001.
FROM rust:1.95-bookworm AS build
WORKDIR /src
COPY . .
RUN cargo build --release --locked --bin safezone

FROM debian:bookworm-slim
RUN useradd --uid 10001 safezone && install -d -o safezone /data
COPY --from=build /src/target/release/safezone /usr/local/bin/
USER safezone
VOLUME /data
ENTRYPOINT ["safezone"]
