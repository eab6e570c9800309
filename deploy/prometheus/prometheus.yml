# docs/operations/monitoring.md shows how to create the user.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: onelog
    scheme: https
    tls_config: {ca_file: onelog-ca.pem}
    basic_auth: {username: prometheus, password_file: onelog.password}
    static_configs:
      - targets: ["broker-0:8080", "broker-1:8080", "broker-2:8080"]
