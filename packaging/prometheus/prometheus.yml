# Scrapes one cluster. Put your own addresses in, and beside this file put alerts.yml and the result of
#     ballast credential issue read-only prometheus -o prometheus.pem
rule_files: [alerts.yml]
scrape_configs:
  - job_name: ballast
    scrape_interval: 10s
    scheme: https
    tls_config: &credential
      {ca_file: prometheus.pem, cert_file: prometheus.pem, key_file: prometheus.pem, server_name: metrics.ballast}
    # Any monitor lists the monitors and nodes. Name several, in case one is down.
    http_sd_configs:
      - {url: "https://10.0.0.1:7401/v1/metrics-targets", tls_config: *credential}
      - {url: "https://10.0.1.1:7401/v1/metrics-targets", tls_config: *credential}
      - {url: "https://10.0.2.1:7401/v1/metrics-targets", tls_config: *credential}
    # Gateways: `metrics` in each one's file.
    static_configs:
      - targets: ["hypervisor1:7412"]
