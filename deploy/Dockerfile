# In the repository's root: docker build --file deploy/Dockerfile --tag vsrlog .
# For the ledger, add: --build-arg PACKAGE=fernhollow --build-arg PROGRAM=fernhollow

FROM rust:1-bookworm AS build
ARG PACKAGE=vsrlog-cli
ARG PROGRAM=vsrlog
WORKDIR /source
COPY . .
RUN cargo build --release --locked --package "$PACKAGE" --bin "$PROGRAM" \
    && install -D "target/release/$PROGRAM" "/output/$PROGRAM" \
    && ln -s "$PROGRAM" /output/server

FROM debian:bookworm-slim
# The certificates are for object stores.
RUN apt-get update \
    && apt-get install --yes --no-install-recommends ca-certificates \
    && rm -rf /var/lib/apt/lists/* \
    && install -d -o 7400 -g 7400 /var/lib/vsrlog
COPY --from=build /output/ /usr/local/bin/
USER 7400:7400
ENV VSRLOG_CONFIG=/var/lib/vsrlog
EXPOSE 7400/udp 7400/tcp
ENTRYPOINT ["server"]
