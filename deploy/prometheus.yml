# Scrape every coordinator with a certificate of its own: add "prometheus" to `monitors`.
rule_files:
  - alerts.yml
scrape_configs:
  - job_name: livestage
    scrape_interval: 15s
    scheme: https
    tls_config:
      ca_file: /etc/prometheus/livestage/authority.crt
      cert_file: /etc/prometheus/livestage/node.crt
      key_file: /etc/prometheus/livestage/node.key
    static_configs:
      - targets: ["10.0.0.1:7443", "10.0.0.2:7443", "10.0.0.3:7443"]
