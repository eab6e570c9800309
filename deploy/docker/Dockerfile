# Build in the unpacked release archive:
#   docker build --file deploy/docker/Dockerfile --tag onelog:0.2.0 .
FROM eclipse-temurin:25-jre

# The Helm chart's preStop hook uses curl.
RUN apt-get update \
    && apt-get install --yes --no-install-recommends curl \
    && rm -rf /var/lib/apt/lists/*
# A new volume gets the owner of its mount point, and the setup of compose.yaml writes to /mnt/node-N.
RUN useradd --system --user-group --uid 10001 onelog \
    && install --directory --owner onelog --group onelog --mode 0700 /var/lib/onelog /etc/onelog \
        /mnt/node-0 /mnt/node-1 /mnt/node-2
COPY bin /opt/onelog/bin
COPY lib /opt/onelog/lib
ENV PATH=/opt/onelog/bin:$PATH
RUN onelog create-aot-cache || echo "The image has no ahead-of-time cache." >&2

USER 10001:10001
VOLUME /var/lib/onelog
EXPOSE 7070 8080 8883 9092
ENTRYPOINT ["onelog"]
CMD ["server", "--config", "/etc/onelog/onelog.toml"]
