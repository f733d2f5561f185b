# Scrapes every gateway of one cluster. The rules and the dashboard expect a job name that starts with "tdopf"; give each
# cluster a job of its own.

global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: tdopf
    scheme: https
    tls_config:
      ca_file: ca.pem  # TDOPF_CA_FILE of `tdopf cluster status`
    authorization:
      credentials_file: read-token
    static_configs:
      - targets: ["gateway-a.example:7380", "gateway-b.example:7380"]
