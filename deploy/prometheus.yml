# How to scrape a cluster that has TLS. The alerts and the dashboard expect one job for each cluster.
global:
  scrape_interval: 15s
rule_files:
  - /usr/share/tidemark/alerts.yml
scrape_configs:
  - job_name: tidemark
    scheme: https
    tls_config:
      ca_file: /etc/prometheus/authority.crt
    authorization:
      credentials_file: /etc/prometheus/tidemark.key # from `tidemark api-key create prometheus --metrics`
    static_configs:
      - targets: [catalog-1:7401, catalog-2:7401, catalog-3:7401]
